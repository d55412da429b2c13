"""Finds the boundaries of values in Thrift's compact protocol, without decoding them."""

import re

_TRUE, _FALSE, _I16, _I64, _BINARY, _LIST, _SET, _MAP, _STRUCT = 1, 2, 4, 6, 8, 9, 10, 11, 12
# The sizes of a boolean in a container, a byte, a double and a UUID.
_FIXED_SIZES = {_TRUE: 1, _FALSE: 1, 3: 1, 7: 8, 13: 16}
# Most fields are integers with a one-byte header. One match skips a run of them.
_INTEGER_HEADERS = bytes(header for header in range(16, 256) if _I16 <= header & 15 <= _I64)
_INTEGER_FIELDS = re.compile(b"(?:[%b][\x80-\xff]*+.)*+" % re.escape(_INTEGER_HEADERS), re.DOTALL)


def find_list_offsets(data: bytes, field_number: int) -> list[int]:
    """Return where each item of a list field of the struct `data` starts, followed by the end."""
    position = number = 0
    while header := data[position]:
        position, number = position + 1, number + (header >> 4)
        if header < 16:
            zigzag, position = _read_varint(data, position)
            number = zigzag >> 1
        if number == field_number:
            return _find_item_offsets(data, position)
        if header & 15 > _FALSE:
            position = _skip_value(data, position, header & 15)
    raise ValueError(f"the Thrift struct has no field {field_number}")


def _find_item_offsets(data: bytes, position: int) -> list[int]:
    count, item_type = divmod(data[position], 16)
    position += 1
    if count == 15:
        count, position = _read_varint(data, position)
    offsets = [position]
    for _ in range(count):
        offsets.append(_skip_value(data, offsets[-1], item_type))
    return offsets


def _skip_value(data: bytes, position: int, value_type: int) -> int:
    if value_type == _STRUCT:
        return _skip_struct(data, position)
    if _I16 <= value_type <= _I64:
        return _read_varint(data, position)[1]
    if value_type == _BINARY:
        return sum(_read_varint(data, position))
    if value_type in (_LIST, _SET):
        return _find_item_offsets(data, position)[-1]
    if value_type == _MAP:
        count, position = _read_varint(data, position)
        item_types = divmod(data[position], 16)
        position += bool(count)
        for item_type in item_types * count:
            position = _skip_value(data, position, item_type)
        return position
    return position + _FIXED_SIZES[value_type]


def _skip_struct(data: bytes, position: int) -> int:
    while (match := _INTEGER_FIELDS.match(data, position)) and (header := data[match.end()]):
        position = match.end() + 1
        if header < 16:  # The field number follows.
            _, position = _read_varint(data, position)
        if header & 15 > _FALSE:  # The header holds the value of a boolean.
            position = _skip_value(data, position, header & 15)
    assert match
    return match.end() + 1


def _read_varint(data: bytes, position: int) -> tuple[int, int]:
    value = shift = 0
    while (byte := data[position]) > 0x7F:
        value |= (byte & 0x7F) << shift
        position, shift = position + 1, shift + 7
    return value | byte << shift, position + 1
