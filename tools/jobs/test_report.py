import unittest

from .report import total
from .scheduler import Ended, Job, Kind


def counts(*outputs, passed=True):
    jobs = [Ended(Job("part", str(nth), Kind.COMPUTE, []), passed, it, 0, 0, 0) for nth, it in enumerate(outputs)]
    whole = total(jobs)
    return whole.passed, whole.failed, list(whole.skipped.values())


PASSED = "test a::b ... ok\n\ntest result: ok. 1 passed; 0 failed; 0 ignored; 0 measured\n"
IGNORED = "test a::b ... ignored, needs S3\n\ntest result: ok. 0 passed; 0 failed; 1 ignored; 0 measured\n"


class ReportTest(unittest.TestCase):
    def test_a_test_that_says_it_cannot_run_is_skipped_and_not_passed(self):
        for output in (
            f"SKIPPED: no mounts\n{PASSED}",
            PASSED.replace("... ok", "... SKIPPED: no mounts\nok"),
            "SKIP   no mounts\n",
        ):
            self.assertEqual(counts(output), (0, 0, ["no mounts"]))

    def test_an_ignored_test_is_skipped_unless_another_job_runs_it(self):
        self.assertEqual(counts(IGNORED), (0, 0, ["needs S3"]))
        self.assertEqual(counts(IGNORED, PASSED), (1, 0, []))

    def test_each_of_vitests_verdicts_is_counted(self):
        closing = " Test Files  1 failed (1)\n      Tests  2 failed | 7 passed | 3 expected fail | 1 skipped (13)\n"
        self.assertEqual(counts(closing, passed=False), (10, 2, ["vitest skipped it"]))

    def test_a_job_that_fails_outside_its_tests_counts_as_a_failure(self):
        self.assertEqual(counts("      Tests  7 passed (7)\n", passed=False), (7, 1, []))
        self.assertEqual(counts("Segmentation fault\n", passed=False), (0, 1, []))
