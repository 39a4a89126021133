"""The unpacked packages run the main job, with nothing from the checkout or the build."""
import json
import subprocess

from drilling import assert_all_survive, may_miss, require_no_long_wait, require_the_resume_time


@may_miss("K65")
def test_the_packages_run_the_main_job(usr, tmp_path):
    done = subprocess.run(
        [usr / "bin/holdfast-drill", "run", usr / "share/holdfast/scenarios/tollgate.toml", "--fit",
         "--json", "result.json"], cwd=tmp_path, env={"PATH": "/usr/sbin:/usr/bin"})
    result = json.loads((tmp_path / "result.json").read_text())
    assert_all_survive({**result, "exit_status": done.returncode})
    assert result["sessions"] > 0 and len(result["faults"]) == 6
    for outage in result["faults"]:
        require_the_resume_time(outage, rtt_s=0.03)
    require_no_long_wait(result)
