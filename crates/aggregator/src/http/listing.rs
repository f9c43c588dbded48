//! The roster as a reply. With scattered ids it takes gigabytes, so each piece is encoded once the last has left.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::future::OptionFuture;
use futures_util::{StreamExt, stream};
use nordlicht_api::reply::POSTCARD;
use nordlicht_core::Roster;
use nordlicht_core::roster::ListedRoll;

use super::Lane;

/// A piece ends with the feeder that takes it beyond this.
const PIECE_BYTES: usize = 128 << 10;

/// The pieces make up a [`nordlicht_core::roster::Listing`].
pub async fn reply(roster: Roster, compact: bool) -> Response {
    let roster = Arc::new(roster);
    let encode = move |first| {
        let roster = roster.clone();
        Lane::Queries.run(move || piece(&roster, first, compact))
    };
    let (head, next) = encode(0).await;
    let rest = stream::unfold(next, move |next| OptionFuture::from(next.map(&encode)));
    // A reply of known length gives up its place at once if it is small.
    let body = match next {
        None => Body::from(head),
        Some(_) => Body::from_stream(stream::iter([head]).chain(rest).map(Ok::<_, Infallible>)),
    };
    let media_type = if compact { POSTCARD } else { "application/json" };
    ([(header::CONTENT_TYPE, media_type)], body).into_response()
}

/// The piece that begins with the `first` feeder, and the first feeder of the next.
fn piece(roster: &Roster, first: usize, compact: bool) -> (Vec<u8>, Option<usize>) {
    let (version, rolls) = (roster.version, roster.feeders());
    let mut bytes = match (first, compact) {
        (0, true) => postcard::to_stdvec(&(version, rolls.len())).expect("numbers encode"),
        (0, false) => format!(r#"{{"version":{version},"feeders":["#).into_bytes(),
        _ => Vec::new(),
    };
    for (feeder, roll) in rolls.iter().enumerate().skip(first) {
        if bytes.len() > PIECE_BYTES {
            return (bytes, Some(feeder));
        } else if compact {
            bytes = postcard::to_extend(&ListedRoll::of(roll), bytes).expect("a roll encodes");
        } else {
            bytes.extend((feeder > 0).then_some(b','));
            serde_json::to_writer(&mut bytes, &ListedRoll::of(roll)).expect("a roll encodes");
        }
    }
    bytes.extend(if compact { &b""[..] } else { b"]}" });
    (bytes, None)
}

#[cfg(test)]
mod tests {
    use nordlicht_core::roster::Listing;

    use super::*;

    #[test]
    fn the_pieces_make_up_the_listing() {
        for (feeders, is_split) in [(0, false), (3, false), (30_000, true)] {
            let listing = Listing(Roster::numbered(&vec![5; feeders], 2));
            for (compact, whole) in [
                (true, postcard::to_stdvec(&listing).unwrap()),
                (false, serde_json::to_vec(&listing).unwrap()),
            ] {
                let next = |last: &(_, Option<usize>)| Some(piece(&listing.0, last.1?, compact));
                let pieces = std::iter::successors(Some(piece(&listing.0, 0, compact)), next);
                let pieces = Vec::from_iter(pieces.map(|(bytes, _)| bytes));
                assert!(pieces.concat() == whole && (pieces.len() > 1) == is_split);
            }
        }
    }
}
