target_sources(holdfast_server PRIVATE systemd_feeder.cpp vitals.cpp watchdog.cpp)
