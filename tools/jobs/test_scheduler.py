import os
import tempfile
import unittest
from pathlib import Path

from .scheduler import Job, Kind, Scheduler


def run(jobs):
    """Each job's end, by its part."""
    ended = {}
    with tempfile.TemporaryDirectory() as logs:
        scheduler = Scheduler(Path(logs), lambda it: ended.update({it.job.part: it}))
        # This test may run beside real-time ones, which a sync would disturb.
        scheduler.is_synced = True
        scheduler.run(jobs)
    return ended


def job(part, kind, script="true", **more):
    return Job(part, "", kind, ["sh", "-c", script], **more)


class SchedulerTest(unittest.TestCase):
    def test_real_time_jobs_that_overlap_share_no_core_and_no_folder(self):
        script = """echo "$TMPDIR"; python3 -c 'import os; print(*os.sched_getaffinity(0))'"""
        ended = list(run(job(str(nth), Kind.REAL_TIME, script, cores=1 + nth % 3) for nth in range(12)).values())
        for one in ended:
            self.assertEqual(len(one.output.split()[1:]), min(one.job.cores, len(os.sched_getaffinity(0))))
            for other in ended:
                if other is not one and other.began_s <= one.began_s < other.ended_s:
                    self.assertFalse(set(one.output.split()) & set(other.output.split()))

    def test_the_longest_job_starts_first(self):
        ended = run(job(it, Kind.REAL_TIME, cores=999, length_s=s) for it, s in (("new", 0), ("short", 5), ("long", 50)))
        self.assertEqual(list(ended), ["long", "short", "new"])

    def test_no_real_time_job_starts_before_every_build_has_ended(self):
        builds = [job("first", Kind.BUILD), job("second", Kind.BUILD, after=["first"])]
        ended = run([job("cluster", Kind.REAL_TIME, cores=1), *builds])
        self.assertGreaterEqual(ended["cluster"].began_s, ended["second"].ended_s)

    def test_a_job_that_only_computes_has_idle_priority(self):
        self.assertIn("SCHED_IDLE", run([job("seeds", Kind.COMPUTE, "chrt --pid $$")])["seeds"].output)

    def test_a_failed_build_fails_the_jobs_that_need_it_and_no_other(self):
        ended = run([job("build", Kind.BUILD, "false"), job("its", Kind.COMPUTE, after=["build"]), job("other", Kind.COMPUTE)])
        self.assertEqual({part: it.passed for part, it in ended.items()}, {"build": False, "its": False, "other": True})

    def test_jobs_that_a_build_finds_are_run(self):
        ended = run([job("build", Kind.BUILD, "echo found", then=lambda output: [job(output.strip(), Kind.COMPUTE)])])
        self.assertTrue(ended["found"].passed)

    def test_a_job_that_exits_before_its_closing_line_fails(self):
        self.assertFalse(run([job("test", Kind.COMPUTE, must_say="test result")])["test"].passed)
