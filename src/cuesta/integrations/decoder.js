// Decodes collar reports (protocol version 1) under the LoRaWAN Payload Codec API, TS013-1.0.0.
// ECMAScript 5.1, for the payload formatters of The Things Stack and ChirpStack.
// Receipt tags are shown but not verified, which needs the collar's key.

var PORT = 10;
var UNITS_PER_DEGREE = 100000;
var CONTAINMENTS = ["no_fence", "not_entered", "contained", "escaped"];
var TRANSFER_STATES = ["idle", "receiving", "delta_failed", "checksum_failed"];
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
  if (presence === 0) {
    throw new Error("report has no section");
  }
  var report = {};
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
  return readBits(reader, 1) ? readReceipt(reader) : { version: 0, tag: formatTag(0) };
}

function readTelemetry(reader) {
  var position = readBits(reader, 1) ? readPosition(reader) : null;
  var batteryPercent = readBits(reader, 7);
  if (batteryPercent > 100) {
    throw new Error("battery_percent " + batteryPercent + " is above 100");
  }
  return { position: position, battery_percent: batteryPercent };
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
