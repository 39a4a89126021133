# shellcheck shell=sh
# The filter outlives the daemon, and without this package nothing could take it off again.
# `holdfast detach` refuses while sessions depend on it, and so the removal does too.
set -e
[ "$1" -eq 0 ] || exit 0

if [ -d /run/systemd/system ]; then
  if [ -e /etc/holdfast/holdfast.toml ] || [ -S /run/holdfast/control.sock ]; then
    holdfast detach
  fi
  systemctl stop holdfast.service
fi
systemctl disable holdfast.service
