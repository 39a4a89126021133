"""TL17. A PKCS #12 file with no password, in the form that OpenSSL 1.1 wrote by default, must
load, or be refused for its true reason.

With CONTROL=1 it has the form of OpenSSL 3.
"""
from kit import CONTROL, Site
from rig import run, sh, until


def case(host):
    site = Site(host)
    sh(
        f"cd {site.dir}; openssl pkcs12 -export {'' if CONTROL else '-legacy'} -in gw.pem -inkey gw.key -passout pass: -out gw.p12"
    )
    host.start_gateway(
        1, *site.flags()[:2], "--tls-cert", f"{site.dir}/gw.p12", "--tls-key", f"{site.dir}/gw.p12"
    )
    until(lambda: host.procs["app"].poll() is not None or site.is_served(), "the start")
    held = "needs a password" not in host.log("app")
    return (
        held,
        f"{'held' if held else 'BROKEN'}: {host.log('app').splitlines()[-1].replace(site.dir + '/', '')}",
    )


run(case)
