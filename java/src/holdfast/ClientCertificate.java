package holdfast;

/**
 * What a TLS client has proved in its handshake. It is stored with the session.
 *
 * @param subject as in RFC 4514, such as "CN=till-7,O=Example"
 * @param fingerprint the SHA-256 of the certificate, as 64 lowercase hexadecimal digits
 */
public record ClientCertificate(String subject, String fingerprint) {}
