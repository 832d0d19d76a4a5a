"""Stores stimulus readings and welfare states as a ranch's owner does."""

import csv
import itertools
from pathlib import Path

from cuesta.protocol.records import CollarDetails
from cuesta.protocol.stimulus_records import StimulusReading
from cuesta.protocol.v3.collar import PROTOCOL_3_CAPABILITIES
from cuesta.storage.welfare.writing import write_stimuli

_report_numbers = itertools.count(1)


async def report_stimuli(ranch, dev_eui, cue_count, pulse_count, age_s=0):
    reading = StimulusReading(dev_eui, next(_report_numbers), ranch.now - age_s, cue_count, pulse_count)
    await write_stimuli(ranch.database, {ranch.id: [reading]})
    return reading


def build_protocol_3_fields(**details):
    """Return the fields of a contact of protocol 3."""
    return {
        "capabilities": PROTOCOL_3_CAPABILITIES.to_int(),
        "report_number": next(_report_numbers),
        "details": CollarDetails(**details),
    }


def read_csv(path):
    with Path(path).open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))
