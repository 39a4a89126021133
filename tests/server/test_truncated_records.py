"""Apart from test_lost_records.py, because a sanitizer takes SIGBUS for itself."""
from test_lost_records import survives


def test_a_running_gateway_survives_a_file_of_records_that_is_cut_short(rig):
    survives(rig, "emptied")
