use futures_util::FutureExt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;
use crate::strangers::Strangers;

fn turn(place: &mut Place) -> Option<Turn> {
    std::future::poll_fn(|context| place.poll_turn(context)).now_or_never()
}

/// So many connections that have each been refused a turn, in order.
fn line_of(count: usize) -> (Arc<Intake>, Vec<Place>) {
    let intake = Intake::new(Arc::default());
    intake.pass(Instant::now(), false);
    let mut places = Vec::from_iter((0..count).map(|_| intake.place()));
    assert!(places.iter_mut().all(|it| turn(it).is_none()));
    (intake, places)
}

fn use_up_pass(intake: &Intake) {
    intake.line.lock().began = Some(Instant::now() - READING);
}

#[test]
fn those_who_miss_out_on_a_pass_come_first_in_the_next() {
    let (intake, mut places) = line_of(6);
    intake.pass(Instant::now(), true);
    let mut newcomer = intake.place();
    assert!(turn(&mut newcomer).is_none());
    assert!(turn(&mut places[5]).is_none());
    assert!(turn(&mut places[0]).is_some());
    places[0].leave();

    use_up_pass(&intake);
    assert!(places[1..].iter_mut().all(|it| turn(it).is_none()));
    let order = Vec::from_iter(intake.line.lock().waiting.keys().copied());
    assert_eq!(order, [2, 3, 4, 5, 6, 7]);
    intake.pass(Instant::now(), true);
    assert!(turn(&mut places[1]).is_some());
}

#[test]
fn patience_is_short_in_a_standing_line_and_endless_for_whoever_waits_alone() {
    let patience = |count, standing| {
        let (intake, mut places) = line_of(count);
        intake.pass(Instant::now(), true);
        intake.line.lock().standing_since = Some(standing);
        turn(&mut places[0]).unwrap().patience
    };
    let (fresh, old) = (Instant::now() + 1000 * PATIENCE, Instant::now() - 2 * PATIENCE);
    assert_eq!(patience(2, fresh), Some(PATIENCE));
    assert_eq!(patience(2, old), Some(SHORT_PATIENCE));
    assert_eq!(patience(1, old), None);
}

#[test]
fn reads_give_way_before_anybody_is_late_but_not_for_a_hiccup() {
    let turn_after = |stood| {
        let (intake, mut places) = line_of(2);
        intake.pass(Instant::now(), true);
        intake.line.lock().standing_since = Some(stood);
        places[0].ticket.as_mut().unwrap().1 -= READS_PATIENCE.0;
        turn(&mut places[0]).unwrap()
    };
    assert!(turn_after(Instant::now() - READS_PATIENCE.1).is_late_for_reads);
    assert!(!turn_after(Instant::now() + 1000 * PATIENCE).is_late_for_reads);
    assert!(READS_PATIENCE.0 < SHORT_PATIENCE && READS_PATIENCE.1 < PATIENCE);
}

#[tokio::test]
async fn a_backlog_stays_in_its_socket_until_its_turn_and_is_then_known_to_be_late() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (socket, _) = listener.accept().await.unwrap();
    caller.write_all(b"calls").await.unwrap();
    socket.readable().await.unwrap();
    let (intake, _other) = line_of(1);
    let mut paced = Paced::new(socket, intake.place(), Strangers::default().admit().0.into());
    assert!(paced.read_u8().now_or_never().is_none());

    paced.place.ticket.as_mut().unwrap().1 -= 2 * PATIENCE;
    intake.pass(Instant::now(), true);
    assert_eq!(paced.read_u8().await.unwrap(), b'c');
    assert!(paced.backlog.is_late() && paced.backlog.waited() >= 2 * PATIENCE);
}

#[tokio::test]
async fn a_small_backlog_is_shed_only_if_shedding_the_large_ones_makes_no_room() {
    let (listener, intake) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), line_of(0).0);
    let is_shed = async |bytes, waited| {
        let _caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let mut paced = Paced::new(socket, intake.place(), Strangers::default().admit().0.into());
        paced.note_turn(Turn { waited, patience: Some(SHORT_PATIENCE), ..Turn::default() }, bytes);
        paced.backlog.is_worth_shedding()
    };
    for _ in 0..10 {
        assert!(is_shed(70_000, 2 * SHORT_PATIENCE).await);
        assert!(is_shed(50_000, 2 * SHORT_PATIENCE).await);
        for bytes in [10_000, 100, 100, 100] {
            assert!(!is_shed(bytes, 2 * PATIENCE).await);
        }
    }
    assert!(is_shed(100, 2 * LONGEST_PATIENCE).await);
}
