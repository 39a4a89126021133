# An operator's day, and links that nobody had tuned to

These are the programs of [an independent test](../../reports/rollouts-packages-and-links.md). Nothing builds or runs them.

`boot` starts a Debian 13 guest in which `day.sh` installs the packages and follows the manual. With no further argument it stalls and drains a good gateway. Each argument names a bad release of `gateway.py` to roll out.

```sh
mmdebstrap --variant=apt --include=linux-image-amd64,systemd-sysv,dbus,python3,iproute2,procps,libnftables1,libisal2 trixie root
journal/experiments/operators-day/boot root build/packages silent throws
```

The TOML files are scenarios for `holdfast-drill run`.
