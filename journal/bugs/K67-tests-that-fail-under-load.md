# K67. Some tests fail beside other load

Status: open

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

At 0.3.0, on a loaded machine, `daemon.test_containers`, `daemon.test_failing_kernel`, `daemon.test_upgrade` and `hosts.test_made_segments` failed, as had the soak and two heavy tests before. They have not been traced. All four passed in one
later run at a load of about 50.

One failure was traced: the rival in the style of TCPR dropped a segment that the core wanted both passed and answered, and so hung after a short outage. That is fixed.
