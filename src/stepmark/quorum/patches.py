"""An encoded record, compressed against an earlier one. A WriteRecord may carry either form."""

from stepmark.compatibility import zstd
from stepmark.transport.framing import MAX_FRAME_BYTES

_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
_OPTIONS: dict[int, int] = {
    zstd.CompressionParameter.compression_level: 1,
    zstd.CompressionParameter.window_log: MAX_FRAME_BYTES.bit_length(),
    zstd.CompressionParameter.enable_long_distance_matching: True,
    zstd.CompressionParameter.checksum_flag: True,
}


def create_patch(base: bytes, encoded_record: bytes) -> bytes:
    prefix = zstd.ZstdDict(base, is_raw=True).as_prefix
    return zstd.compress(encoded_record, options=_OPTIONS, zstd_dict=prefix)


def expand_record(base: bytes, content: bytes) -> bytes | None:
    """Return the encoded record in content, or None if it is a patch that does not fit base."""
    if not content.startswith(_ZSTD_MAGIC):
        return content
    try:
        decompressor = zstd.ZstdDecompressor(zstd.ZstdDict(base, is_raw=True).as_prefix)
        encoded_record = decompressor.decompress(content, MAX_FRAME_BYTES)
    except (zstd.ZstdError, ValueError):  # ZstdDict refuses an empty base.
        return None
    return encoded_record if decompressor.eof else None
