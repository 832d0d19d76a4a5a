"""Indexes the records of all ranches by collar, because a transfer takes a collar across ranches."""

from collections import defaultdict

from tests.promise_check.checker.history import group_records, group_reports, select_collars

INTERRUPTIONS = ("retirement", "replacement", "theft", "transfer")


class FleetHistory:
    def __init__(self, records):
        self.records, self.reports = records, group_reports(records)
        self.operations = group_records([op for op in records["operation"] if op["status"] < 300], "name")
        # The operations that have taken each collar from its animal, in order.
        self.interruptions = defaultdict(list)
        for operation in records["operation"]:
            if operation["status"] < 300 and operation["name"] in INTERRUPTIONS:
                self.interruptions[operation["target"]["dev_eui"]].append(operation)

    def list_interruptions(self, dev_eui, *names):
        return [each for each in self.interruptions[dev_eui] if each["name"] in names]

    def list_selected_reports(self, dev_eui):
        """Return the reports of each collar that `dev_eui` selects. Those of a replaced one end with it."""
        return [
            [report for report in self.reports[each] if report["time"] <= end_time]
            for each, end_time in select_collars(self.operations["replacement"], dev_eui).items()
        ]

    def list_selected_collars(self, dev_eui):
        return list(select_collars(self.operations["replacement"], dev_eui))

    def group_final_reads(self, kind):
        """Return each collar's reads after the run, one for each ranch that can have had it."""
        return group_records([each for each in self.records[kind] if each["is_final"]], "dev_eui")
