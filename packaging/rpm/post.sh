# shellcheck shell=sh
# The unit starts only once there is a configuration. Restarting it disturbs no session.
mkdir -p /etc/holdfast
[ "$1" -gt 1 ] || systemctl enable holdfast.service
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
  if systemctl --quiet is-enabled holdfast.service; then
    systemctl restart holdfast.service
  else
    systemctl try-restart holdfast.service
  fi
fi
