//! A Serde deserializer over the result of `JSON.parse`: see `journal/npm-package-size.md`.
//!
//! It supports only the types that this crate's formats use, each in the one form that `serde_json`
//! writes, so that the linker drops the visitors' other methods. An error names the path to the
//! value, and quotes no value.

use std::fmt::Display;

use js_sys::wasm_bindgen::{JsCast, JsValue};
use js_sys::{Array, JSON, Object};
use serde::de::value::StrDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Expected, Unexpected, Visitor};

/// Why a text is not the JSON of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(Box<Box<str>>);

struct Value(JsValue);

/// The remaining members of an object or elements of an array.
struct Entries {
    entries: Array,
    next_index: u32,
    /// The name or index of the current entry.
    key: String,
}

/// Parses `text` as a `T`.
pub fn from_str<T: DeserializeOwned>(text: &str) -> Result<T, Error> {
    T::deserialize(Value::parse(text)?)
}

impl Error {
    #[inline(never)]
    fn new(message: &dyn Display) -> Self {
        Self(Box::new(message.to_string().into()))
    }
}

impl de::Error for Error {
    fn custom<T: Display>(message: T) -> Self {
        Self::new(&message)
    }

    fn invalid_type(_: Unexpected<'_>, _: &dyn Expected) -> Self {
        Self::new(&"the value has another type or is out of range")
    }

    fn invalid_value(unexpected: Unexpected<'_>, expected: &dyn Expected) -> Self {
        Self::invalid_type(unexpected, expected)
    }

    fn invalid_length(_: usize, _: &dyn Expected) -> Self {
        Self::new(&"wrong number of elements")
    }

    fn unknown_field(_: &str, _: &'static [&'static str]) -> Self {
        Self::new(&"unknown field")
    }

    fn unknown_variant(_: &str, _: &'static [&'static str]) -> Self {
        Self::new(&"unknown variant")
    }
}

impl Value {
    fn parse(text: &str) -> Result<Self, Error> {
        JSON::parse(text).map(Self).map_err(|_| Error::new(&"the text is not JSON"))
    }

    fn into_string(self) -> Result<String, Error> {
        self.0.as_string().ok_or_else(|| Error::new(&"expected a string"))
    }

    /// The engine rounds larger integers, so they are refused.
    fn into_integer(self) -> Result<u64, Error> {
        let number = self.0.as_f64().filter(|&it| it as u64 as f64 == it && it < 2_f64.powi(53));
        number.map(|it| it as u64).ok_or_else(|| Error::new(&"expected an unsigned integer"))
    }

    fn into_entries(self, is_array: bool) -> Result<Entries, Error> {
        if !self.0.is_object() || Array::is_array(&self.0) != is_array {
            return Err(Error::new(&if is_array {
                "expected an array"
            } else {
                "expected an object"
            }));
        }
        let entries = Object::entries(self.0.unchecked_ref::<Object>());
        Ok(Entries { entries, next_index: 0, key: String::new() })
    }
}

impl Entries {
    /// Moves to the next entry, and returns whether there is one.
    fn advance(&mut self) -> bool {
        let has_next = self.next_index < self.entries.length();
        if has_next {
            self.next_index += 1;
            self.key = self.get_component(0).0.as_string().unwrap_or_default();
        }
        has_next
    }

    fn get_component(&self, index: u32) -> Value {
        Value(self.entries.get(self.next_index - 1).unchecked_ref::<Array>().get(index))
    }

    fn add_path(&self, error: Error) -> Error {
        Error::new(&format_args!("{}: {error}", self.key))
    }

    fn read_key<'de, S: DeserializeSeed<'de>>(&self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(StrDeserializer::new(&self.key)).map_err(|error| self.add_path(error))
    }

    fn read_value<'de, S: DeserializeSeed<'de>>(&self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.get_component(1)).map_err(|error| self.add_path(error))
    }

    fn expect_length(&self, length: usize) -> Result<(), Error> {
        let is_expected = self.entries.length() as usize == length;
        is_expected
            .then_some(())
            .ok_or_else(|| Error::new(&format_args!("expected {length} elements")))
    }
}

macro_rules! deserialize_integers {
    ($($method:ident)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.visit_u64(self.into_integer()?)
        }
    )+};
}

impl<'de> de::Deserializer<'de> for Value {
    type Error = Error;

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 f32 f64 char bytes byte_buf unit_struct tuple_struct identifier
    }
    deserialize_integers!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        const { panic!("json::engine does not support this type") }
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.0.is_null() { visitor.visit_unit() } else { Err(Error::new(&"expected null")) }
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_string(visitor)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.into_string()?)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.0.is_null() { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(&mut self.into_entries(true)?)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut entries = self.into_entries(true)?;
        entries.expect_length(length)?;
        visitor.visit_seq(&mut entries)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(&mut self.into_entries(false)?)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_map(visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if let Some(name) = self.0.as_string() {
            return visitor.visit_enum(StrDeserializer::new(&name));
        }
        let mut entries = self.into_entries(false)?;
        entries.expect_length(1)?;
        visitor.visit_enum(de::value::MapAccessDeserializer::new(&mut entries))
    }
}

impl<'de> de::SeqAccess<'de> for Entries {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.advance().then(|| self.read_value(seed)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Entries {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.advance().then(|| self.read_key(seed)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.read_value(seed)
    }
}
