#!/bin/bash
# Follows the manual in a guest that has only this folder, as /day, and the packages, in /day/debs.
cd /day || exit
export DEBIAN_FRONTEND=noninteractive
say() { echo "+ $*"; local at=$SECONDS; "$@" 2>&1 | tail -n 25; echo "  => ${PIPESTATUS[0]} in $((SECONDS - at)) s"; }
saw() { awk '{ n[$1]++; if ($2 > w) w = $2 } END { printf "  terminals:"; for (k in n) printf " %s=%d", k, n[k]; print " longest", w + 0 }' seen; : >seen; }
workers() { holdfast status --json | python3 -c 'import json, sys
print(*(o["pid"] for o in json.load(sys.stdin)["services"][0]["owners"] if o["active"]))'; }
dial() { systemd-run --quiet --unit terminals -p StandardOutput=append:/day/seen ip netns exec shop python3 /day/terminals.py; }

apt-get install -qqy ./debs/{holdfast_,libholdfast0_,python3-holdfast_}*.deb 2>&1 | tail -n 8
echo "u gateway -" | systemd-sysusers -
cp /usr/share/holdfast/holdfast.toml /etc/holdfast/
ip netns add shop
ip link add lan type veth peer name lan netns shop
ip address add 198.18.0.1/24 dev lan && ip link set lan up
for n in {10..69}; do echo "address add 198.18.0.$n/24 dev lan"; done | ip -n shop -batch -
ip -n shop link set lan up
say holdfast check
say systemctl start holdfast
cp /usr/share/holdfast/gateway@.service /etc/systemd/system/
install /usr/share/holdfast/gateway-switch /usr/local/sbin/
for name in 1.0 1.1 "$@"; do install -D gateway.py "/opt/gateway-$name/gateway"; done
say gateway-switch --watch 0 /opt/gateway-1.0/gateway
dial
sleep 40
saw
say gateway-switch /opt/gateway-1.1/gateway
saw
for name; do
  say gateway-switch "/opt/gateway-$name/gateway"
  sleep 5
  saw
  if readlink /etc/gateway/previous | grep -q 1.1; then say gateway-switch --back; fi
  systemctl stop terminals && dial && sleep 30 && : >seen
done
[ $# = 0 ] || exit

read -ra pids < <(workers)
kill -STOP "${pids[0]}" && sleep 4 && kill -CONT "${pids[0]}" && sleep 2
peer=$(awk '$1 == "waited" { print $3; exit }' seen)
saw
say holdfast why "$peer"
say systemctl restart holdfast
kill -KILL "${pids[@]}" && sleep 5
say holdfast why "$peer" --since 30s
python3 -c 'import fcntl, os, time
root = os.open("/", 0); fcntl.ioctl(root, 0xc0045877); time.sleep(6); fcntl.ioctl(root, 0xc0045878)'
sleep 2
saw
say holdfast why "$peer" --since 10s
say holdfast verify --since 20s
say holdfast why 198.18.9.9 --since 10s
say holdfast why nonsense
say holdfast verify --since tomorrow
say holdfast verify --since "@$(($(date +%s) + 3600))"
say holdfast verify --since 5s --service typo
say holdfast status
say holdfast sessions --peer "$peer"
say holdfast drain --rate 0
say holdfast drain --rate 10
saw
say holdfast drain --cancel
sleep 10
say holdfast verify --since 5s
: >seen
say holdfast drop-state --yes
say apt-get install -qqy --reinstall ./debs/holdfast_*.deb
say apt-get purge -qqy holdfast
sleep 3
saw
say holdfast resets
