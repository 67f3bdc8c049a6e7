//! Histories as JSON lines, so that the files of several machines can be concatenated.

use std::collections::BTreeMap;
use std::io::{BufReader, BufWriter, Read, Write};

use serde::{Deserialize, Serialize};
use splitpass_protocol::Partition;

use crate::{History, Operation, Outage, Parameters};

/// A history could not be read.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// A line is malformed, or the input failed.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// No line holds the parameters.
    #[error("the history has no \"parameters\" line")]
    MissingParameters,
    /// The input joins histories of different clusters.
    #[error("the history has different parameters: {0:?} and {1:?}")]
    DifferentParameters(Parameters, Parameters),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    Parameters(Parameters),
    Operation(Operation),
    Outage(Outage),
    Account { id: u64, partition: Partition },
}

impl History {
    /// Writes one JSON object per line.
    pub fn write_to(&self, output: impl Write) -> std::io::Result<()> {
        let mut output = BufWriter::new(output);
        let lines = std::iter::once(Line::Parameters(self.parameters))
            .chain(self.outages.iter().copied().map(Line::Outage))
            .chain(self.partitions.iter().map(|(&id, &partition)| Line::Account { id, partition }))
            .chain(self.operations.iter().copied().map(Line::Operation));
        for line in lines {
            serde_json::to_writer(&mut output, &line)?;
            output.write_all(b"\n")?;
        }
        output.flush()
    }

    /// Reads the concatenation of one or more outputs of [`Self::write_to`].
    pub fn read_from(input: impl Read) -> Result<Self, FileError> {
        let (mut first_parameters, mut operations, mut outages) = (None, Vec::new(), Vec::new());
        let mut partitions = BTreeMap::new();
        for line in serde_json::Deserializer::from_reader(BufReader::new(input)).into_iter() {
            match line? {
                Line::Operation(operation) => operations.push(operation),
                Line::Outage(outage) => outages.push(outage),
                Line::Account { id, partition } => drop(partitions.insert(id, partition)),
                Line::Parameters(parameters) => {
                    let first = *first_parameters.get_or_insert(parameters);
                    if first != parameters {
                        return Err(FileError::DifferentParameters(first, parameters));
                    }
                }
            }
        }
        Ok(Self {
            parameters: first_parameters.ok_or(FileError::MissingParameters)?,
            operations,
            outages,
            partitions,
        })
    }
}
