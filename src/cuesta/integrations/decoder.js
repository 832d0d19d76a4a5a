// Decodes collar reports (protocols 1 and 2) under the LoRaWAN Payload Codec API, TS013-1.0.0.
// ECMAScript 5.1, for the payload formatters of The Things Stack and ChirpStack.
// Receipt tags are shown but not verified, which needs the collar's key.

var PORT = 10;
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

function decodeUplink(input) {
  if (input.fPort !== PORT) {
    return { errors: ["fPort " + input.fPort + " is not " + PORT] };
  }
  try {
    return { data: readReport({ bytes: input.bytes, offset: 0 }) };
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
  var remainingBits = 8 * reader.bytes.length - reader.offset;
  if (remainingBits >= 8 || readBits(reader, remainingBits) !== 0) {
    throw new Error("payload has trailing data");
  }
  return report;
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
  if (handover >= HANDOVER_STATES.length) {
    throw new Error("handover state " + handover + " is reserved");
  }
  status.handover = HANDOVER_STATES[handover];
  if (report.kind !== "announcement") {
    var isTagged = report.kind !== "short";
    var containment = CONTAINMENTS[readBits(reader, 2)];
    report.active = readSmallReceipt(reader, isTagged);
    report.active.containment = containment;
    report.progress = readProgress(reader);
    report.stored = readBits(reader, 1) ? readSmallReceipt(reader, isTagged) : createEmptyReceipt();
    report.earlier_stored = [];
    for (var count = report.stored.version && isTagged ? readBits(reader, 3) : 0; count > 0; count--) {
      report.earlier_stored.push(readSmallReceipt(reader, isTagged));
    }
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
    telemetry.offset = {
      east_degrees: (readBits(reader, 12) - 2048) / UNITS_PER_DEGREE,
      north_degrees: (readBits(reader, 12) - 2048) / UNITS_PER_DEGREE
    };
  }
  return telemetry;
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
