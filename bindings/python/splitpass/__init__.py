"""The Splitpass client and verifier. UniFFI generates the subpackage, and this file amends it."""

import contextvars as _contextvars
import typing as _typing

from .splitpass import *  # noqa: F403
from .splitpass import splitpass as _generated

_error_type: _typing.Any = _generated.SplitpassError
_string_converter: _typing.Any = _generated._UniffiFfiConverterString
_check_string_type = _string_converter.check_lower
_run_callback: _typing.Any = _generated._uniffi_trait_interface_call_with_error
_call_library: _typing.Any = _generated._uniffi_rust_call_with_error
_interruption: "_contextvars.ContextVar[BaseException | None]" = _contextvars.ContextVar(
    "interruption", default=None
)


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


def _run_interruptible_callback(status: object, call: _typing.Callable[[], object], *rest: object) -> object:
    """UniFFI reports only an Exception as a failure. After a KeyboardInterrupt or a gevent.Timeout,
    the library would take the callback's result for False."""

    def run_call() -> object:
        try:
            return call()
        except BaseException as error:
            if isinstance(error, Exception):
                raise
            _interruption.set(error)
            raise RuntimeError(repr(error)) from None

    return _run_callback(status, run_call, *rest)


def _call_interruptible_library(*arguments: object) -> object:
    """Raises what has interrupted a callback, in place of the failure that it caused."""
    try:
        return _call_library(*arguments)
    except _error_type:
        if (error := _interruption.get()) is None:
            raise
        _interruption.set(None)
        raise error from None


_generated._uniffi_trait_interface_call_with_error = _run_interruptible_callback
_generated._uniffi_rust_call_with_error = _call_interruptible_library
_string_converter.check_lower = staticmethod(_check_string)
_error_type.__reduce__ = _reduce_error
