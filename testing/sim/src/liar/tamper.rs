//! Makes one small change to any message, without knowing its type.
//!
//! The message is turned into a tree of its fields, so a field that is added to the protocol is
//! attacked from then on. Half of the changes replace a signature. The others keep the signatures
//! and change something beside them, which a signature should have covered.

use std::collections::BTreeMap;

use fastrand::Rng;
use sectionstore_protocol::Signature;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_content::{Data, Deserializer, Number, Serializer};

type Value = serde_content::Value<'static>;

/// The second half of every made-up signature, by which the checker finds one in any message.
pub const GARBAGE: [u8; 32] = *b"no key has made this signature..";

/// A signature that no key has made.
pub fn garbage(rng: &mut Rng) -> Signature {
    Signature(std::array::from_fn(|_| rng.u8(..)), GARBAGE)
}

/// A value as a tree, with a list of all its parts.
pub struct Tree {
    root: Value,
    parts: Vec<Part>,
}

struct Part {
    /// Which child to take at each level.
    path: Vec<usize>,
    /// The names along the path. All items of a list have the same.
    field: String,
    /// The name of its struct or enum, or `bytes`.
    type_name: Option<String>,
}

impl Part {
    fn is_signature(&self) -> bool {
        self.type_name.as_deref() == Some("Signature")
    }
}

impl Tree {
    pub fn of(value: &impl Serialize) -> Self {
        let mut root = to_value(value);
        let mut parts = Vec::new();
        list_parts(&mut root, Vec::new(), String::new(), &mut parts);
        Self { root, parts }
    }

    /// The value with one change, for which `donor` or the value itself may give a part, and `own`
    /// is a signature of the liar's. None if it has neither a signature nor a chunk's bytes, or
    /// if the change has left nothing that decodes.
    pub fn tamper<T: DeserializeOwned>(
        mut self,
        mut donor: Self,
        own: Signature,
        rng: &mut Rng,
    ) -> Option<T> {
        let is_signed = self.parts.iter().any(Part::is_signature);
        if !is_signed && !self.parts.iter().any(|p| p.type_name.as_deref() == Some("bytes")) {
            return None;
        }
        let aims_at_signature = is_signed && rng.bool();
        let target = self.pick(rng, |part| part.is_signature() == aims_at_signature)?;
        let Part { path, type_name, .. } = &self.parts[target];
        let (path, type_name) = (path.clone(), type_name.clone());
        let alike = |part: &Part| part.type_name.is_some() && part.type_name == type_name;
        let replacement = match rng.u8(..4) {
            // Another signer's, or the same signer's twice.
            0 => self.pick(rng, |part| alike(part) && part.path != path).map(|at| self.copy(at)),
            // One for another purpose, slot or nonce.
            1 => donor.pick(rng, alike).map(|at| donor.copy(at)),
            2 if aims_at_signature => Some(to_value(&own)),
            _ => None,
        };
        let part = descend(&mut self.root, &path);
        match replacement {
            Some(replacement) => *part = replacement,
            None if aims_at_signature => *part = to_value(&garbage(rng)),
            None => alter(part, rng),
        }
        Deserializer::new(self.root).deserialize().ok()
    }

    /// First a field and then one of its parts, so that a long list does not crowd out the rest.
    fn pick(&self, rng: &mut Rng, wanted: impl Fn(&Part) -> bool) -> Option<usize> {
        let mut fields = BTreeMap::<&str, Vec<usize>>::new();
        for (index, part) in self.parts.iter().enumerate().filter(|(_, part)| wanted(part)) {
            fields.entry(&part.field).or_default().push(index);
        }
        let parts = rng.choice(fields.into_values())?;
        rng.choice(parts)
    }

    fn copy(&mut self, part: usize) -> Value {
        descend(&mut self.root, &self.parts[part].path).clone()
    }
}

fn to_value(value: &impl Serialize) -> Value {
    Serializer::new().serialize(value).expect("our types always encode")
}

fn list_parts(value: &mut Value, path: Vec<usize>, field: String, parts: &mut Vec<Part>) {
    let type_name = match value {
        Value::Struct(named) => Some(named.name.to_string()),
        Value::Enum(named) => Some(named.name.to_string()),
        Value::Bytes(_) => Some("bytes".into()),
        _ => None,
    };
    // Keys, hashes and signatures are changed whole.
    let is_array = matches!(value, Value::Tuple(items) if items.len() >= 16);
    if !is_array && type_name.as_deref() != Some("Signature") {
        for (index, (name, child)) in children(value).into_iter().enumerate() {
            list_parts(child, [&path[..], &[index]].concat(), format!("{field}.{name}"), parts);
        }
    }
    parts.push(Part { path, field, type_name });
}

fn children(value: &mut Value) -> Vec<(String, &mut Value)> {
    fn numbered(items: &mut [Value]) -> Vec<(String, &mut Value)> {
        items.iter_mut().enumerate().map(|(index, item)| (index.to_string(), item)).collect()
    }
    let data = match value {
        Value::Struct(named) => &mut named.data,
        Value::Enum(named) => &mut named.data,
        Value::Tuple(items) => return numbered(items),
        Value::Seq(items) => return items.iter_mut().map(|item| (String::new(), item)).collect(),
        Value::Option(Some(inner)) => return vec![(String::new(), inner)],
        Value::Map(pairs) => {
            let named =
                pairs.iter_mut().flat_map(|(k, v)| [("key".into(), k), ("value".into(), v)]);
            return named.collect();
        }
        _ => return Vec::new(),
    };
    match data {
        Data::Unit => Vec::new(),
        Data::NewType { value } => vec![(String::new(), value)],
        Data::Tuple { values } => numbered(values),
        Data::Struct { fields } => fields.iter_mut().map(|(k, v)| (k.to_string(), v)).collect(),
    }
}

fn descend<'a>(root: &'a mut Value, path: &[usize]) -> &'a mut Value {
    path.iter().fold(root, |value, index| children(value).swap_remove(*index).1)
}

/// Changes `value`, or something inside it.
fn alter(value: &mut Value, rng: &mut Rng) {
    macro_rules! nudge {
        ($n:ident) => {
            *$n = [$n.wrapping_add(1), $n.wrapping_sub(1), 0, !0][rng.usize(..4)]
        };
    }
    match value {
        Value::Bool(flag) => *flag ^= true,
        Value::Number(Number::U8(n)) => nudge!(n),
        Value::Number(Number::U16(n)) => nudge!(n),
        Value::Number(Number::U32(n)) => nudge!(n),
        Value::Number(Number::U64(n)) => nudge!(n),
        Value::Bytes(bytes) => alter_list(bytes.to_mut(), rng, |byte, _| *byte ^= 1),
        Value::Seq(items) => alter_list(items, rng, alter),
        Value::Map(pairs) => alter_list(pairs, rng, |(key, _), rng| alter(key, rng)),
        Value::Option(inner) => *inner = None,
        _ => {
            if let Some((_, child)) = rng.choice(children(value)) {
                alter(child, rng);
            }
        }
    }
}

/// Drops an item, repeats one in another's place, cuts the list short, or changes an item.
fn alter_list<T: Clone>(items: &mut Vec<T>, rng: &mut Rng, change: impl Fn(&mut T, &mut Rng)) {
    let Some(at) = rng.choice(0..items.len()) else { return };
    match rng.u8(..5) {
        0 => drop(items.remove(at)),
        1 => items[at] = items[rng.usize(..items.len())].clone(),
        2 => items.truncate(at),
        3 => items.clear(),
        _ => change(&mut items[at], rng),
    }
}
