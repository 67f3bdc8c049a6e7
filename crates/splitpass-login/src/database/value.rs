//! Parameters and rows.

use std::sync::Arc;

use super::{DatabaseError, Result};

/// Builds a statement's parameters from expressions that convert into a [`Value`].
macro_rules! params {
    ($($value:expr),* $(,)?) => { vec![$($crate::database::Value::from($value)),*] };
}
pub(crate) use params;

/// A parameter or a column's value. A null parameter keeps its type, which PostgreSQL needs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value {
    Integer(Option<i64>),
    Text(Option<String>),
    Bytes(Option<Vec<u8>>),
    /// Only for `= ANY($1)`.
    TextArray(Vec<String>),
}

/// One row of a result.
#[derive(Clone)]
pub struct Row {
    pub(super) column_names: Arc<[String]>,
    pub(super) values: Vec<Value>,
}

/// A type that a column can be read as.
pub trait FromValue: Sized {
    /// Returns `None` if `value` has another type, or is an unexpected null.
    fn from_value(value: &Value) -> Option<Self>;
}

/// A column's index or name.
pub trait Column: std::fmt::Display {
    fn find_index(&self, names: &[String]) -> Option<usize>;
}

impl Row {
    /// Returns the value of `column`.
    pub fn get<T: FromValue>(&self, column: impl Column) -> Result<T> {
        let value = column.find_index(&self.column_names).and_then(|index| self.values.get(index));
        value.and_then(T::from_value).ok_or_else(|| {
            let expected = std::any::type_name::<T>();
            DatabaseError::Failed(format!("the column {column} is missing or holds no {expected}"))
        })
    }
}

impl Column for usize {
    fn find_index(&self, _: &[String]) -> Option<usize> {
        Some(*self)
    }
}

impl Column for &str {
    fn find_index(&self, names: &[String]) -> Option<usize> {
        names.iter().position(|name| name == self)
    }
}

impl FromValue for i64 {
    fn from_value(value: &Value) -> Option<Self> {
        if let Value::Integer(integer) = value { *integer } else { None }
    }
}

impl FromValue for bool {
    fn from_value(value: &Value) -> Option<Self> {
        i64::from_value(value).map(|integer| integer != 0)
    }
}

impl FromValue for String {
    fn from_value(value: &Value) -> Option<Self> {
        if let Value::Text(text) = value { text.clone() } else { None }
    }
}

impl FromValue for Vec<u8> {
    fn from_value(value: &Value) -> Option<Self> {
        match value {
            Value::Bytes(bytes) => bytes.clone(),
            _ => String::from_value(value).map(String::into_bytes),
        }
    }
}

impl<T: FromValue> FromValue for Option<T> {
    fn from_value(value: &Value) -> Option<Self> {
        match value {
            Value::Integer(None) | Value::Text(None) | Value::Bytes(None) => Some(None),
            _ => T::from_value(value).map(Some),
        }
    }
}

macro_rules! convert_into_value {
    ($($variant:ident: $($source:ty),*;)*) => {$($(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Some(value).into()
            }
        }

        impl From<Option<$source>> for Value {
            fn from(value: Option<$source>) -> Self {
                Self::$variant(value.map(Into::into))
            }
        }
    )*)*};
}

convert_into_value! {
    Integer: i64, i32, bool;
    Text: String, &String, &str;
    Bytes: Vec<u8>, &[u8];
}

impl From<Vec<String>> for Value {
    fn from(texts: Vec<String>) -> Self {
        Self::TextArray(texts)
    }
}
