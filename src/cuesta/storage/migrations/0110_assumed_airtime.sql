-- The worst case of frames that a gateway may have sent. See domain/airtime.py. NULL means no such charge.
ALTER TABLE airtime_charges ADD assumed_expiry_times float8[], ADD assumed_airtimes_s float8[];

-- Whether the network server sends the ranch's downlinks through the gateway. NULL means unknown.
ALTER TABLE gateway_links ADD is_sender boolean;
