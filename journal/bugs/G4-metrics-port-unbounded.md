# G4. Any local program could exhaust the daemon through the metrics port

Status: partly fixed

An independent test of permissions and limits, by a model that had not written them, found it. A request
with no end grew the daemon without limit, idle connections took all its descriptors, and a slow client
kept it from stopping.

cpp-httplib bounds neither a request's size, nor its whole time, nor its queue, and its destructor waits
for its workers. It has no settings for those in the version that Debian 12 ships. `PageServer` replaces
it: one thread, 64 connections of which the oldest gives way, 16 KiB and 10 s for a request, and no
waiting at a stop.

`test_no_client_of_the_metrics_port_holds_memory_descriptors_or_a_stop` in
`tests/daemon/test_metrics.py` shows it. The page is no longer compressed, and a flood of connections
can still push a slow scraper out. The daemon has one dependency fewer.

**Test of what is left.** In [`left/flood_evicts_the_scraper.py`](../../tests/finds/left/flood_evicts_the_scraper.py), which is expected to fail, 300 idle connections cost a slow scraper its page.
