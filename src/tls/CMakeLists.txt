pkg_check_modules(ssl REQUIRED IMPORTED_TARGET GLOBAL openssl>=3)

target_sources(holdfast PRIVATE tls.cpp)
target_sources(holdfast_stream_core PRIVATE channel.cpp config.cpp credentials.cpp exit_gate.cpp
               files.cpp handshake.cpp pkcs12.cpp record_cipher.cpp records.cpp revocations.cpp
               renewal.cpp state.cpp suite.cpp)
target_link_libraries(holdfast_stream_core PRIVATE PkgConfig::ssl)
