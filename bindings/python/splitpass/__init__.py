"""The Splitpass client and verifier. UniFFI generates the subpackage, and this file amends it."""

import typing as _typing

from .splitpass import *  # noqa: F403
from .splitpass import splitpass as _generated

_error_type: _typing.Any = _generated.SplitpassError
_string_converter: _typing.Any = _generated._UniffiFfiConverterString
_check_string_type = _string_converter.check_lower


def _check_string(value: str) -> str:
    """UniFFI would raise UnicodeEncodeError, which also holds the password."""
    _check_string_type(value)
    if value.encode("utf-8", "replace").decode("utf-8") != value:
        raise _error_type.InvalidInput("a string argument has a lone surrogate", None)
    return value


def _restore_error(error_type: type[Exception], arguments: tuple[object, ...]) -> Exception:
    return error_type.__new__(error_type, *arguments)


def _reduce_error(error: Exception) -> tuple[object, ...]:
    """The default would pass `args` to a constructor that has other parameters."""
    return _restore_error, (type(error), error.args), vars(error)


_string_converter.check_lower = staticmethod(_check_string)
_error_type.__reduce__ = _reduce_error
