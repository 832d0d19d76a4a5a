// Decodes collar reports (protocols 1 to 3) under the LoRaWAN Payload Codec API, TS013-1.0.0.
// ECMAScript 5.1, for the payload formatters of The Things Stack and ChirpStack.
// Nothing is verified, which needs the collar's key. The receipts of protocol 3 are shown masked.

var PORT = 10;
var PROTOCOL_3_PORT = 11;
var UNITS_PER_DEGREE = 100000;
var CONTAINMENTS = ["no_fence", "not_entered", "contained", "escaped"];
var TRANSFER_STATES = ["idle", "receiving", "delta_failed", "checksum_failed"];
var HANDOVER_STATES = ["none", "open", "straggling"];
var KINDS = ["short", "tagged", "full", "announcement"];
var SECTIONS = [
  { name: "active", mask: 8, read: readActive },
  { name: "progress", mask: 4, read: readProgress },
  { name: "stored", mask: 2, read: readStored },
  { name: "telemetry", mask: 1, read: readTelemetry }
];
// The formats of protocol 3: those with the prefixes 1, 01 and 001, and then those of one field, by its id.
var FORMATS = [
  { name: "brief", read: readBrief },
  { name: "enforcement", read: readEnforcement },
  { name: "whole", read: readWhole },
  { name: "group_progress", read: readGroupProgressField },
  { name: "condition", read: readCondition },
  { name: "stored_version", read: readStoredVersion },
  { name: "position", read: readPositionBits },
  { name: "area", read: readArea },
  { name: "epoch", read: readEpoch },
  { name: "capabilities", read: storeAs("capabilities", readCapabilities) },
  { name: "firmware", read: readFirmware },
  { name: "stimuli", read: readStimuli },
  { name: "command_counter", read: readCommandCounter },
  { name: "public_key_id", read: readPublicKeyId },
  { name: "active_receipt", read: storeAs("active", readReceipt), isUntagged: true },
  { name: "stored_receipt", read: storeAs("stored", readReceipt), isUntagged: true },
  { name: "progress", read: storeAs("progress", readProgress), isUntagged: true },
  { name: "wide_brief", read: readWideBrief }
];
var PREFIXED_FORMAT_COUNT = 3;
var DETAILS = FORMATS.slice(PREFIXED_FORMAT_COUNT + 5, PREFIXED_FORMAT_COUNT + 11);

function decodeUplink(input) {
  if (input.fPort !== PORT && input.fPort !== PROTOCOL_3_PORT) {
    return { errors: ["fPort " + input.fPort + " is neither " + PORT + " nor " + PROTOCOL_3_PORT] };
  }
  try {
    var reader = { bytes: input.bytes, offset: 0 };
    var report = input.fPort === PORT ? readReport(reader) : readProtocol3(reader);
    var remainingBits = 8 * reader.bytes.length - reader.offset;
    if (remainingBits >= 8 || readBits(reader, remainingBits) !== 0) {
      throw new Error("payload has trailing data");
    }
    return { data: report };
  } catch (error) {
    return { errors: [error.message] };
  }
}

function readReport(reader) {
  var presence = readBits(reader, SECTIONS.length);
  var report = presence === 0 ? readProtocol2(reader) : {};
  SECTIONS.forEach(function (section) {
    if (presence & section.mask) {
      report[section.name] = section.read(reader);
    }
  });
  return report;
}

function readProtocol3(reader) {
  var index = 0;
  while (index < PREFIXED_FORMAT_COUNT && !readBits(reader, 1)) {
    index++;
  }
  var format = FORMATS[index < PREFIXED_FORMAT_COUNT ? index : (index += readBits(reader, 4))];
  if (!format) {
    throw new Error("field id " + (index - PREFIXED_FORMAT_COUNT) + " is reserved");
  }
  var report = { kind: format.name };
  if (!format.isUntagged) {
    reader.bytes = reader.bytes.slice(0, -4);
    report.counter = readBits(reader, 16);
  }
  format.read(reader, report);
  return report;
}

function storeAs(name, read) {
  return function (reader, report) {
    report[name] = read(reader);
  };
}

function readBrief(reader, report) {
  report.status_digest = readBits(reader, 15);
  report.containment = "contained";
  report.telemetry = { position: null, offset: readOffset(reader) };
}

function readWideBrief(reader, report) {
  report.status_digest = readBits(reader, 15);
  report.containment = CONTAINMENTS[readBits(reader, 2)];
  readPositionBits(reader, report);
}

function readEnforcement(reader, report) {
  report.containment = CONTAINMENTS[readBits(reader, 2)];
  report.escape_count = readBits(reader, 8);
  report.active = { version: readBits(reader, 28) };
}

function readWhole(reader, report) {
  report.containment = CONTAINMENTS[readBits(reader, 2)];
  report.escape_count = readBits(reader, 8);
  readCondition(reader, report);
  var hasReceipts = readBits(reader, 1) === 1;
  report.active = readSmallReceipt(reader, hasReceipts);
  readStoredReceipts(reader, report, hasReceipts);
  report.progress = readProgress(reader);
  if (readBits(reader, 1)) {
    report.group_progress = readGroupProgress(reader);
  }
  report.telemetry = readAnyPosition(reader);
  if (readBits(reader, 1)) {
    var details = DETAILS.filter(function () {
      return readBits(reader, 1);
    });
    if (!details.length) {
      throw new Error("report announces details, and has none");
    }
    details.forEach(function (detail) {
      detail.read(reader, report);
    });
  }
}

function readStoredReceipts(reader, report, isTagged) {
  report.stored = readBits(reader, 1) ? readSmallReceipt(reader, isTagged) : createEmptyReceipt();
  report.earlier_stored = [];
  for (var count = report.stored.version && isTagged ? readBits(reader, 3) : 0; count > 0; count--) {
    report.earlier_stored.push(readSmallReceipt(reader, isTagged));
  }
}

function readGroupProgressField(reader, report) {
  report.status_digest = readBits(reader, 15);
  report.group_progress = readGroupProgress(reader);
}

function readGroupProgress(reader) {
  return { message_id: readBits(reader, 12), missing_count: readBits(reader, 3), has_body: readBits(reader, 1) === 1 };
}

function readCondition(reader, report) {
  var bits = readBits(reader, 13);
  report.status = {
    has_valid_time: (bits & 0x1000) > 0,
    handover: getHandoverState((bits >> 10) & 3),
    group_label: (bits >> 3) & 0x7f,
    has_heard_group: (bits & 4) > 0,
    is_pulse_limit_reached: (bits & 2) > 0,
    is_motionless: (bits & 1) > 0
  };
}

function getHandoverState(value) {
  if (value >= HANDOVER_STATES.length) {
    throw new Error("handover state " + value + " is reserved");
  }
  return HANDOVER_STATES[value];
}

function readStoredVersion(reader, report) {
  report.stored = { version: readBits(reader, 28) };
}

// Only a receiver that knows a nearby position can complete these bits.
function readPositionBits(reader, report) {
  report.position_low_bits = [readBits(reader, 16), readBits(reader, 16)];
}

function readArea(reader, report) {
  report.area = {
    longitude: (8192 * readBits(reader, 13) + 4096 - 180 * UNITS_PER_DEGREE) / UNITS_PER_DEGREE,
    latitude: (8192 * readBits(reader, 12) + 4096 - 90 * UNITS_PER_DEGREE) / UNITS_PER_DEGREE
  };
}

function readEpoch(reader, report) {
  report.counter += 65536 * readBits(reader, 16);
  report.battery_percent = readBattery(reader);
}

function readFirmware(reader, report) {
  report.firmware_version = [readBits(reader, 8), readBits(reader, 8), readBits(reader, 8)].join(".");
}

function readStimuli(reader, report) {
  report.stimuli = { cue_count: readBits(reader, 18), pulse_count: readBits(reader, 14) };
}

function readCommandCounter(reader, report) {
  report.command_counter = readBits(reader, 32);
}

function readPublicKeyId(reader, report) {
  report.public_key_id = readBits(reader, 16);
}

function readProtocol2(reader) {
  var status = { has_valid_time: readBits(reader, 1) === 1 };
  var handover = readBits(reader, 2);
  if (handover === 3) {
    status.group_label = readBits(reader, 7);
    status.has_heard_group = readBits(reader, 1) === 1;
    handover = readBits(reader, 2);
    if (status.group_label === 0) {
      throw new Error("group label 0 is reserved");
    }
  }
  var report = { kind: KINDS[readBits(reader, 2)], status: status };
  status.handover = getHandoverState(handover);
  if (report.kind !== "announcement") {
    var isTagged = report.kind !== "short";
    var containment = CONTAINMENTS[readBits(reader, 2)];
    report.active = readSmallReceipt(reader, isTagged);
    report.active.containment = containment;
    report.progress = readProgress(reader);
    readStoredReceipts(reader, report, isTagged);
    report.telemetry = readAnyPosition(reader);
  }
  if (report.kind === "full") {
    report.telemetry.battery_percent = readBattery(reader);
  }
  if (report.kind === "full" || report.kind === "announcement") {
    status.capabilities = readCapabilities(reader);
  }
  return report;
}

// An offset is relative to the first corner of the active fence, which a payload formatter does not know.
function readAnyPosition(reader) {
  var telemetry = { position: readBits(reader, 1) ? readPosition(reader) : null };
  if (!telemetry.position && readBits(reader, 1)) {
    telemetry.offset = readOffset(reader);
  }
  return telemetry;
}

function readOffset(reader) {
  return {
    east_degrees: (readBits(reader, 12) - 2048) / UNITS_PER_DEGREE,
    north_degrees: (readBits(reader, 12) - 2048) / UNITS_PER_DEGREE
  };
}

function readCapabilities(reader) {
  var librarySize = 8 * readBits(reader, 5);
  var planSize = readBits(reader, 5);
  var maxBytes = readBits(reader, 8);
  var capabilities = { library_size: librarySize, plan_size: planSize, max_downlink_bytes: maxBytes };
  ["handover", "slotted_uplinks", "short_reports", "timed_hints"].forEach(function (name) {
    capabilities[name] = readBits(reader, 1) === 1;
  });
  // These two appear only if they are set, as in the protocol's test vectors.
  ["corrections", "groups"].forEach(function (name) {
    if (readBits(reader, 1)) {
      capabilities[name] = true;
    }
  });
  if (!librarySize || !planSize || maxBytes < 51 || maxBytes > 242) {
    throw new Error(
      "capabilities are out of range: library_size=" + librarySize + ", plan_size=" + planSize +
        ", max_downlink_bytes=" + maxBytes
    );
  }
  return capabilities;
}

function readSmallReceipt(reader, isTagged) {
  var version = readBits(reader, 1) ? readVersion(reader) : readBits(reader, 13);
  if (version === 0) {
    return createEmptyReceipt();
  }
  return { version: version, tag: isTagged ? formatTag(readBits(reader, 32)) : "" };
}

function createEmptyReceipt() {
  return { version: 0, tag: formatTag(0) };
}

function readActive(reader) {
  var active = readReceipt(reader);
  active.containment = CONTAINMENTS[readBits(reader, 2)];
  return active;
}

function readProgress(reader) {
  var progress = { state: TRANSFER_STATES[readBits(reader, 2)] };
  if (progress.state !== "idle") {
    progress.version = readVersion(reader);
    progress.is_raw = readBits(reader, 1) === 1;
    progress.fragment_count = readBits(reader, 3) + 1;
    progress.bitmap = readBits(reader, progress.fragment_count);
  }
  return progress;
}

function readStored(reader) {
  return readBits(reader, 1) ? readReceipt(reader) : createEmptyReceipt();
}

function readTelemetry(reader) {
  var position = readBits(reader, 1) ? readPosition(reader) : null;
  return { position: position, battery_percent: readBattery(reader) };
}

function readBattery(reader) {
  var batteryPercent = readBits(reader, 7);
  if (batteryPercent > 100) {
    throw new Error("battery_percent " + batteryPercent + " is above 100");
  }
  return batteryPercent;
}

function readPosition(reader) {
  var longitude = readBits(reader, 26) - 180 * UNITS_PER_DEGREE;
  var latitude = readBits(reader, 25) - 90 * UNITS_PER_DEGREE;
  if (longitude >= 180 * UNITS_PER_DEGREE || latitude > 90 * UNITS_PER_DEGREE) {
    throw new Error("point (" + longitude + ", " + latitude + ") is out of range");
  }
  return { longitude: longitude / UNITS_PER_DEGREE, latitude: latitude / UNITS_PER_DEGREE };
}

function readReceipt(reader) {
  return { version: readVersion(reader), tag: formatTag(readBits(reader, 32)) };
}

function formatTag(tag) {
  return ("0000000" + tag.toString(16)).slice(-8);
}

function readVersion(reader) {
  return readBits(reader, readBits(reader, 1) ? 28 : 20);
}

// Multiplies instead of shifting, because a shift would make a 32-bit value negative.
function readBits(reader, width) {
  var end = reader.offset + width;
  if (end > 8 * reader.bytes.length) {
    throw new Error("payload is truncated");
  }
  var value = 0;
  for (; reader.offset < end; reader.offset++) {
    value = 2 * value + ((reader.bytes[reader.offset >> 3] >> (7 - (reader.offset & 7))) & 1);
  }
  return value;
}
