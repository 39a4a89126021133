#!/bin/sh
# Refuses the removal of a package that a gateway with sessions would need at its next start. The
# daemon's own refusal comes too late for that, since the packages that depend on it go first.
set -e
case "$1" in remove | 0) ;; *) exit 0 ;; esac  # As dpkg and rpm say it.
[ -d /run/systemd/system ] || exit 0

is_mapped() { grep -Eqsz "$1" /proc/[0-9]*/maps; }

socket=$(sed -En "s/^[[:blank:]]*socket[[:blank:]]*=[[:blank:]]*[\"']([^\"']*).*/\1/p" \
  /etc/holdfast/holdfast.toml 2>/dev/null) || true
[ -z "$socket" ] || export HOLDFAST_SOCKET="$socket"

if sessions=$(holdfast sessions --json 2>/dev/null); then
  echo "$sessions" | grep -Eq '"state":"(live|held)"' || exit 0
  # If no gateway runs, nothing shows which packages it needs.
  is_mapped '@mapped@' || ! is_mapped '/libholdfast[.]so' || exit 0
else
  is_mapped '@mapped@' || exit 0
fi
echo "A gateway may need this package to resume its sessions, so it stays." \
  "End them with holdfast drain or holdfast reset, and stop the gateway." >&2
exit 1
